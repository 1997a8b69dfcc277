package dev.tern.input;

import dev.tern.config.ConfigMachine;
import dev.tern.input.http.Workers;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.NettyHost;
import dev.tern.node.Tuning;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What every stage of an {@link InputController} is built from.
 *
 * @param atClose takes what must be done when the controller closes, which does the last first
 */
record StageSetup(
    ClusterFile cluster,
    Member self,
    Path data,
    NettyHost host,
    Workers workers,
    ConfigMachine machine,
    Consumer<Runnable> atClose) {
  String name() {
    return self.name();
  }

  Tuning tuning() {
    return cluster.tuning();
  }

  Endpoint endpoint(Service service) {
    return cluster.endpoint(self, service);
  }
}
