package dev.tern.agent.ovs;

import dev.tern.node.Tls;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the database says of Tern's bridge.
 *
 * @param datapathType {@code system} for the kernel's, and for a local cluster's in user space
 * @param onKernel whether the datapath is known to be the kernel's
 * @param inUserSpace whether it is known not to be
 * @param protocols the versions of OpenFlow that it is limited to, if any
 * @param flowTables the numbers of the tables that have settings
 * @param geneve the interfaces of any bridge that receive Geneve on the usual UDP port
 * @param controllers the targets of its controllers, such as {@code pssl:6653}
 * @param keys null unless the bridge listens with TLS
 */
public record Bridge(
    String datapathType,
    boolean onKernel,
    boolean inUserSpace,
    String failMode,
    List<String> protocols,
    Set<String> flowTables,
    Map<String, String> externalIds,
    List<Interface> interfaces,
    List<Interface> geneve,
    List<String> controllers,
    @Nullable Tls keys) {
  /** Its datapath, as {@code dpctl} names it. */
  public String datapath() {
    return datapathType + "@ovs-" + datapathType;
  }
}
