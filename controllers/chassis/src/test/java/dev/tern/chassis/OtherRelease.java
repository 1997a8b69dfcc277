package dev.tern.chassis;

import dev.tern.node.ClusterFile;
import dev.tern.node.Host;
import dev.tern.node.map.MapPost;

/** Lets other modules' tests start a chassis controller that names another rules version. */
public final class OtherRelease {
  private OtherRelease() {}

  public static ChassisController start(
      Host host, ClusterFile cluster, String name, MapPost maps, int rulesVersion) {
    return ChassisController.start(host, cluster, name, maps, rulesVersion);
  }
}
