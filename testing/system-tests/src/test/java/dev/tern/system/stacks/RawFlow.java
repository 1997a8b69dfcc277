package dev.tern.system.stacks;

import dev.tern.launcher.Waiting;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One direction of a flow of any protocol, in frames that pass both ends' stacks by. */
record RawFlow(int protocol, Datagram datagram, Wire from, Wire to) {
  record Wire(Consumer<byte[]> in, Supplier<List<String>> out) {
    static Wire of(Vm vm) {
      return new Wire(vm::inject, vm::overheard);
    }

    static Wire of(Outside outside) {
      return new Wire(outside::inject, outside::overheard);
    }
  }

  /** A host outside that has no stack to answer with. */
  static final String STRANGER = "198.51.100.8";

  private static final int FRAGMENT_BYTES = 600;

  /** Between two guests of one subnet. */
  static RawFlow between(int protocol, Vm from, int source, Vm to, int target) {
    return of(protocol, from.port().end(source), to.port().end(target), Wire.of(from), Wire.of(to));
  }

  /** To an address that leads to the other guest. */
  static RawFlow routed(int protocol, Vm from, int source, Vm to, String ip, int target) {
    End far = new End(AtAGateway.GATEWAY_MAC, ip, target);
    return of(protocol, from.port().end(source), far, Wire.of(from), Wire.of(to));
  }

  static RawFlow outward(int protocol, Vm vm, int source, Outside outside, int target) {
    End stranger = new End(AtAGateway.GATEWAY_MAC, STRANGER, target);
    return of(protocol, vm.port().end(source), stranger, Wire.of(vm), Wire.of(outside));
  }

  /** To one of the guest's outside addresses. */
  static RawFlow inward(int protocol, Outside outside, int source, Vm vm, End target) {
    return of(protocol, Outside.as(STRANGER, source), target, Wire.of(outside), Wire.of(vm));
  }

  private static RawFlow of(int protocol, End source, End target, Wire from, Wire to) {
    return new RawFlow(protocol, new Datagram(Kind.UDP, source, target, Datagram.TTL), from, to);
  }

  /** Sends a packet, and tells whether it arrived. */
  boolean passes() {
    return arrivals(Frames.as(protocol, datagram, 32, 1)) == 1;
  }

  /** Sends one in three fragments, the first last, and tells how many arrived. */
  long fragmentsPassing() {
    byte[][] parts = Frames.as(protocol, datagram, FRAGMENT_BYTES, 3);
    return arrivals(parts[2], parts[1], parts[0]);
  }

  /** Sends one packet, in so many fragments, and waits for them. */
  boolean arrives(int fragments) {
    return arrive(Frames.as(protocol, datagram, FRAGMENT_BYTES, fragments));
  }

  /** Sends a TCP segment with no data, and tells whether it arrived. */
  boolean segmentPasses(int flags, int sequence, int acknowledged) {
    return arrivals(Frames.segment(datagram, flags, sequence, acknowledged, 20, 1)) == 1;
  }

  /** Sends these fragments of a packet, and waits for them. */
  boolean arrive(byte[][] parts) {
    int fragments = parts.length;
    var heard = new AtomicLong(arrivals(List.of(parts).reversed().toArray(byte[][]::new)));
    Duration patience = Duration.ofSeconds((long) Site.PATIENCE_SECONDS);
    return heard.get() == fragments
        || Waiting.until(patience, () -> heard.addAndGet(heard()) == fragments);
  }

  private long arrivals(byte[]... frames) {
    var _ = to.out.get();
    Stream.of(frames).forEach(from.in);
    return heard();
  }

  private long heard() {
    return to.out.get().stream().filter(frame -> Frames.hasProtocol(frame, protocol)).count();
  }
}
