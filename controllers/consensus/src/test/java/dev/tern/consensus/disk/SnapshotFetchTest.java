package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.tern.consensus.jraft.LinkRpcFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFetchTest {
  @Test
  void aMemberThatStopsEndsItsCopyAndNotTheProcess(@TempDir Path folder) throws Exception {
    NodeOptions node = new LinkRpcFactory.Options((_, _, _, _) -> {});
    var stopping =
        new DefaultRaftClientService(null, null) {
          @Override
          public boolean connect(Endpoint leader) {
            shutdown();
            return true;
          }
        };
    stopping.init(node);
    var fetch =
        SnapshotFetch.begin(
            new LocalSnapshotStorage(folder.toString(), "", node.getRaftOptions()),
            "remote://a:1/1",
            new SnapshotCopierOptions("tern", stopping, null, node.getRaftOptions(), node),
            new SnapshotFetch.Shortfall());
    fetch.join();
    assertThat(fetch.getRaftError()).isEqualTo(RaftError.ECANCELED);
  }
}
