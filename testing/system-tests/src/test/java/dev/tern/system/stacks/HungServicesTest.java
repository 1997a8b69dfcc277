package dev.tern.system.stacks;

import dev.tern.system.OnRequest;
import dev.tern.system.Rack;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A program that the services need at their start never ends. It takes a minute. */
@RealStacks
@OnRequest
class HungServicesTest {
  @RegisterExtension static final Site site = new Site();

  @Test
  void theStatusSaysSo() {
    String path =
        site.shell(
            "hv-0",
            """
            cd "$OVS_RUNDIR"; printf '#!/bin/sh\\nexec sleep 100' >ethtool; chmod +x ethtool
            printf %s "PATH=$PWD:$PATH"
            """);
    site.signalAgent("hv-0", "KILL");
    var attach = new ArrayList<>(List.of("env", path));
    attach.addAll(Rack.ATTACH);
    attach.add("--limits-only");
    site.rack().run("hv-0", attach);
    site.shell("hv-0", "ovs-vsctl br-set-external-id br-int tern-resolvers 192.0.2.53");
    Site.await("it is listed", () -> site.troubles().contains("has not finished starting"));
  }
}
