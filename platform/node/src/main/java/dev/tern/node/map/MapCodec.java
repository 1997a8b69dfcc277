package dev.tern.node.map;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A map's bytes, in the log, in snapshots and on links. Shards name their nodes by number. */
public final class MapCodec {
  private MapCodec() {}

  public static void write(ByteBuf out, ShardMap map) {
    Wire.writeList(out.writeLong(map.number()), map.nodes(), MapCodec::writeNode);
    List<String> names = map.nodes().stream().map(ShardMap.Node::name).toList();
    for (Layer layer : Layer.values()) {
      Wire.writeList(out, map.shards(layer), (to, copies) -> writeCopies(to, copies, names));
    }
    Wire.writeList(out, map.removed(), Wire::writeString);
  }

  public static ShardMap read(ByteBuf in) {
    long number = in.readLong();
    List<ShardMap.Node> nodes = Wire.readList(in, MapCodec::readNode);
    return new ShardMap(
        number,
        nodes,
        Wire.readList(in, from -> readCopies(from, nodes)),
        Wire.readList(in, from -> readCopies(from, nodes)),
        Wire.readList(in, Wire::readString));
  }

  private static void writeNode(ByteBuf out, ShardMap.Node node) {
    node.member().write(out);
    Wire.writeString(out, Objects.requireNonNullElse(node.member().zone(), ""));
    out.writeBoolean(node.layer() == Layer.CHASSIS);
    out.writeBoolean(node.filed()).writeBoolean(node.draining());
  }

  private static ShardMap.Node readNode(ByteBuf in) {
    Member at = Member.read(in);
    String zone = Wire.readString(in);
    return new ShardMap.Node(
        new Member(at.name(), at.host(), at.port(), zone.isEmpty() ? null : zone),
        in.readBoolean() ? Layer.CHASSIS : Layer.LOGICAL,
        in.readBoolean(),
        in.readBoolean());
  }

  private static void writeCopies(ByteBuf out, ShardNodes copies, List<String> names) {
    ShardNodes.Move move = copies.move();
    writeName(out, copies.first(), names);
    writeName(out, copies.second(), names);
    writeName(out, move == null ? null : move.heir(), names);
    if (move != null) {
      out.writeBoolean(move.first()).writeBoolean(move.yielding());
    }
  }

  private static ShardNodes readCopies(ByteBuf in, List<ShardMap.Node> nodes) {
    String first = readName(in, nodes);
    String second = readName(in, nodes);
    String heir = readName(in, nodes);
    return new ShardNodes(
        first,
        second,
        heir == null ? null : new ShardNodes.Move(heir, in.readBoolean(), in.readBoolean()));
  }

  private static void writeName(ByteBuf out, @Nullable String name, List<String> names) {
    Wire.writeVarLong(out, name == null ? 0 : names.indexOf(name) + 1);
  }

  private static @Nullable String readName(ByteBuf in, List<ShardMap.Node> nodes) {
    int number = Wire.readVarInt(in);
    return number == 0 ? null : nodes.get(number - 1).name();
  }
}
