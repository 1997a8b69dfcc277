package dev.tern.config.schema;

import dev.tern.config.field.Refusal;
import dev.tern.config.field.ValueType;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An IP protocol in the API: a name, or a number as such or as text. */
final class Protocols {
  /** By stored id. The next id is followed by any other protocol's number. */
  private static final List<Protocol> COMMON = List.of(Protocol.TCP, Protocol.UDP, Protocol.ICMP);

  private static final List<String> NAMES = List.copyOf(Protocol.NAMES.values());
  private static final List<Integer> NUMBERS = List.copyOf(Protocol.NAMES.keySet());

  private static final Set<String> ICMPV6 = Set.of("icmp6", "icmpv6", "ipv6-icmp");

  static final ValueType<Protocol> TYPE =
      new ValueType<>(
          Protocols::parse,
          Protocols::print,
          Protocols::encode,
          Protocols::decode,
          _ -> describe(),
          protocol -> COMMON.contains(protocol) ? FeatureLevel.FIRST : FeatureLevel.GUESTS);

  /** For a field that then refuses the others. */
  static final ValueType<Protocol> WITH_PORTS =
      TYPE.described(
          _ ->
              Json.MAPPER.valueToTree(
                  new TreeMap<>(Map.of("type", "string", "enum", List.of("tcp", "udp")))));

  private Protocols() {}

  private static Protocol parse(JsonNode node) {
    if (!node.isString()) {
      return new Protocol((int) ValueType.whole(node, 1, 255));
    }
    String word = node.stringValue().strip();
    if (ICMPV6.contains(word.toLowerCase(Locale.ROOT))) {
      throw Refusal.invalid("for " + word + ", write protocol icmp and family ipv6");
    }
    return word.matches("[0-9]{1,9}")
        ? parse(Json.MAPPER.getNodeFactory().numberNode(Integer.parseInt(word)))
        : new Protocol(NUMBERS.get(ValueType.indexIn(NAMES, word)));
  }

  private static void print(JsonGenerator json, Protocol protocol) {
    var _ =
        NUMBERS.contains(protocol.number())
            ? json.writeString(protocol.toString())
            : json.writeNumber(protocol.number());
  }

  private static void encode(ByteBuf out, Protocol protocol) {
    int id = COMMON.indexOf(protocol);
    var _ = id < 0 ? out.writeByte(COMMON.size()).writeByte(protocol.number()) : out.writeByte(id);
  }

  private static Protocol decode(ByteBuf in) {
    int id = in.readByte();
    return id == COMMON.size() ? new Protocol(in.readUnsignedByte()) : COMMON.get(id);
  }

  private static ObjectNode describe() {
    ObjectNode schema = Json.MAPPER.createObjectNode();
    var choices = schema.putArray("anyOf");
    choices.addObject().set("enum", Json.MAPPER.valueToTree(NAMES));
    choices.addObject().put("type", "integer").put("minimum", 1).put("maximum", 255);
    return schema;
  }
}
