package dev.tern.chassis;

import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one port at which a node's replicas meet their twins. The node with the later name dials, and
 * names the pair before the twins speak. So two nodes are twins only while both their maps say so.
 */
final class TwinPort {
  private static final int PAIR = 62;

  private record Pair(Shard shard, int rulesVersion, String listener, String dialer) {
    void write(ByteBuf out) {
      out.writeInt(shard.index()).writeInt(shard.count()).writeInt(rulesVersion);
      Wire.writeString(out, listener);
      Wire.writeString(out, dialer);
    }

    static Pair read(ByteBuf in) {
      return new Pair(
          new Shard(in.readInt(), in.readInt()),
          in.readInt(),
          Wire.readString(in),
          Wire.readString(in));
    }
  }

  private final Loop loop;
  private final ClusterFile cluster;
  private final String name;
  private final int rulesVersion;
  private final Map<Pair, Supplier<LinkHandler>> awaited = new HashMap<>();
  private final List<Line> lines = new ArrayList<>();

  TwinPort(Loop loop, ClusterFile cluster, String name, int rulesVersion) {
    this.loop = loop;
    this.cluster = cluster;
    this.name = name;
    this.rulesVersion = rulesVersion;
  }

  private Endpoint portOf(Member node) {
    return cluster.endpoint(node, Service.FIRST_REPLICA);
  }

  void open(Predicate<String> removed) {
    Links.serveExcept(loop, portOf(cluster.member(name)), removed, () -> new Line(null, null));
  }

  /** Keeps a link up between a shard's two replicas. Once cancelled, the twin hears no more. */
  Loop.Handle link(Shard shard, Member other, Twin twin) {
    boolean listens = name.compareTo(other.name()) < 0;
    var pair =
        new Pair(shard, rulesVersion, listens ? name : other.name(), listens ? other.name() : name);
    twin.expectAnother(listens);
    Loop.Handle meeting;
    if (listens) {
      awaited.put(pair, twin::newHandler);
      meeting = () -> awaited.remove(pair);
    } else {
      meeting = Links.dial(loop, portOf(other), () -> new Line(pair, twin.newHandler()));
    }
    return () -> {
      lines.stream().filter(line -> pair.equals(line.pair)).toList().forEach(Line::end);
      meeting.cancel();
    };
  }

  private final class Line implements LinkHandler {
    private @Nullable Pair pair;
    private @Nullable LinkHandler twin;

    @SuppressWarnings("NullAway.Init") // Set by opened, before any frame.
    private Link link;

    Line(@Nullable Pair dialed, @Nullable LinkHandler twin) {
      this.pair = dialed;
      this.twin = twin;
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      lines.add(this);
      if (pair != null && twin != null) {
        Wire.send(link, PAIR, pair::write);
        twin.opened(link);
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      if (twin != null) {
        twin.frame(frame);
      } else if (pair == null) {
        meet(frame);
      }
    }

    private void meet(ByteBuf frame) {
      if (frame.readByte() != PAIR) {
        throw new ProtocolException("it is no twin of this release");
      }
      pair = Pair.read(frame);
      Supplier<LinkHandler> handlers = awaited.get(pair);
      if (handlers == null) {
        end();
      } else {
        twin = handlers.get();
        twin.opened(link);
      }
    }

    void end() {
      String reason = "this node's map names no such twin";
      closed(reason);
      link.close(reason);
    }

    @Override
    public void writable() {
      if (twin != null) {
        twin.writable();
      }
    }

    @Override
    public void closed(String reason) {
      LinkHandler last = twin;
      twin = null;
      lines.remove(this);
      if (last != null) {
        last.closed(reason);
      }
    }
  }
}
