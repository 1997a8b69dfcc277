package dev.tern.agent.services;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import dev.tern.universal.MemberCheck;
import dev.tern.universal.ServedPort;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntUnaryOperator;

/**
 * The sockets that guests reach. They lie behind a veth, in a network namespace that has nothing
 * else and no name. So a guest can reach nothing of the host's, and it all ends with the process.
 *
 * @param inside has a thread that is in the namespace
 */
record ServiceDevice(
    ServerSocket metadata,
    ServerSocket nameStreams,
    DatagramSocket names,
    DatagramSender answers,
    Executor inside) {
  static final String NAME = "tern-services";

  private static final int CLONE_NEWNET = 0x4000_0000;
  private static final String IP = NetUtil.intToIpAddress(ServedPort.DEVICE_IP);
  private static final int BACKLOG = 1024;

  /** The row is made anew, since the agent holds back a device that comes after its label. */
  static ServiceDevice plugInto(LocalSwitch ovs, ServiceSettings settings)
      throws IOException, InterruptedException {
    ovs.vsctl(List.of("--if-exists", "del-port", NAME));
    delete();
    var inside = Executors.newSingleThreadExecutor(Thread.ofPlatform().name("checks").factory());
    var making = inside.submit(() -> make(inside));
    ServiceDevice device;
    try {
      device = making.get();
    } catch (ExecutionException e) {
      throw new IOException(making.exceptionNow().getMessage(), e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(ServiceDevice::delete));
    run("ip link set " + NAME + " arp off up");
    var words =
        new ArrayList<>(List.of("add-port", ovs.bridge(), NAME, "--", "set", "interface", NAME));
    words.add("external_ids:iface-id=" + ServedPort.LABEL);
    // tern-attach waits for these.
    settings.ids().forEach((key, value) -> words.add("external_ids:" + key + "=\"" + value + "\""));
    ovs.vsctl(words);
    return device;
  }

  /**
   * The namespace outlasts the process while connections close. It would refuse guests meanwhile,
   * where without the device they just ask again until the next process is there.
   */
  private static void delete() {
    try {
      run("ip link delete " + NAME);
    } catch (IOException _) {
      // There is none.
    }
  }

  /** Moves its thread into the namespace for good, and with it the programs that it runs. */
  private static ServiceDevice make(Executor inside) throws IOException {
    Linker linker = Linker.nativeLinker();
    IntUnaryOperator unshare =
        MethodHandleProxies.asInterfaceInstance(
            IntUnaryOperator.class,
            linker.downcallHandle(
                linker.defaultLookup().findOrThrow("unshare"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT)));
    if (unshare.applyAsInt(CLONE_NEWNET) != 0) {
      throw new IOException("it may not make a network namespace");
    }
    String mac =
        HexFormat.ofDelimiter(":")
            .formatHex(
                ByteBuffer.allocate(Long.BYTES).putLong(ServedPort.DEVICE_MAC).array(),
                2,
                Long.BYTES);
    run(
        "ip link add guests address %s type veth peer name %s netns %d"
            .formatted(mac, NAME, ProcessHandle.current().pid()));
    run("ethtool -K guests tx off"); // The user-space datapath finishes no checksum.
    run("ip link set guests arp off up");
    run("ip address add " + IP + " dev guests");
    String checker = NetUtil.intToIpAddress(MemberCheck.DEVICE_IP);
    run("ip address add " + checker + " dev guests");
    run(
        "ip route add %s/4 dev guests src %s"
            .formatted(NetUtil.intToIpAddress((int) ServedPort.ALIASES), checker));
    // The rules take 32,768 off, and a member's firewall may refuse ports below 1,024.
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), "33792 65535");
    String sender = NetUtil.intToIpAddress(MemberCheck.DEVICE_IP - 1); // The rules replace it.
    run("ip address add " + sender + " dev guests");
    InetAddress own = InetAddress.ofLiteral(IP);
    var names = new DatagramSocket(ServedPort.DNS, own);
    names.setReceiveBufferSize(4 << 20);
    return new ServiceDevice(
        new ServerSocket(ServedPort.METADATA, BACKLOG, own),
        new ServerSocket(ServedPort.DNS, BACKLOG, own),
        names,
        new DatagramSender(new InetSocketAddress(InetAddress.ofLiteral(sender), ServedPort.DNS)),
        inside);
  }

  private static void run(String command) throws IOException {
    Program.run(List.of(command.split(" ")));
  }
}
