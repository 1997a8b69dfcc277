package dev.tern.config;

import static dev.tern.config.Refusal.invalid;
import static dev.tern.node.Suggestions.quote;

import dev.tern.config.Problem.Code;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.SwitchAddress;
import dev.tern.node.Suggestions;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * One type of field value in its two spellings. JSON comes from callers and is checked; bytes come
 * from the log and are trusted.
 */
record ValueType<T>(
    Function<JsonNode, T> parse,
    BiConsumer<JsonGenerator, T> print,
    BiConsumer<ByteBuf, T> encode,
    Function<ByteBuf, T> decode) {
  static final ValueType<String> NAME =
      text(Literals::name, name -> name, Wire::writeString, Wire::readString);
  static final ValueType<String> IFACE_ID =
      text(Literals::ifaceId, id -> id, ValueType::writeId, ValueType::readId);
  static final ValueType<Integer> IP =
      text(Literals::hostIp, Addresses::ip, ByteBuf::writeInt, ByteBuf::readInt);
  static final ValueType<Long> MAC =
      text(Literals::portMac, Addresses::mac, Wire::writeVarLong, Wire::readVarLong);
  static final ValueType<Long> HEX_ID =
      text(Literals::hexId, HexFormat.of()::toHexDigits, ByteBuf::writeLong, ByteBuf::readLong);
  static final ValueType<SwitchAddress> LISTENER =
      text(
          Literals::listener,
          SwitchAddress::toString,
          (out, to) ->
              Wire.writeString(out.writeBoolean(to.tls()).writeShort(to.port()), to.host()),
          in -> {
            boolean tls = in.readBoolean();
            int port = in.readUnsignedShort();
            return new SwitchAddress(tls, Wire.readString(in), port);
          });
  static final ValueType<Boolean> FLAG =
      new ValueType<>(
          ValueType::flag,
          JsonGenerator::writeBoolean,
          ByteBuf::writeBoolean,
          ByteBuf::readBoolean);

  static ValueType<Cidr> range(Function<String, Cidr> parse) {
    return text(
        parse,
        Cidr::toString,
        (out, cidr) -> out.writeInt(cidr.base()).writeByte(cidr.prefix()),
        in -> new Cidr(in.readInt(), in.readByte()));
  }

  static ValueType<Integer> number(int least, int most) {
    return new ValueType<>(
        node -> (int) whole(node, least, most),
        (json, value) -> json.writeNumber(value.intValue()),
        (out, value) -> Wire.writeVarLong(out, value),
        Wire::readVarInt);
  }

  /** One of a few words, in any case. */
  @SafeVarargs
  static <E extends Enum<E>> ValueType<E> choice(E... values) {
    List<E> all = List.of(values);
    List<String> words =
        Arrays.stream(values).map(value -> value.name().toLowerCase(Locale.ROOT)).toList();
    return text(
        word -> all.get(indexIn(words, word)),
        value -> words.get(all.indexOf(value)),
        (out, value) -> out.writeByte(all.indexOf(value)),
        in -> all.get(in.readByte()));
  }

  static <T> ValueType<List<T>> list(ValueType<T> item, int most) {
    return new ValueType<>(
        node -> PackedList.of(item.parseAll(node, most), item),
        (json, values) -> {
          json.writeStartArray();
          values.forEach(value -> item.print.accept(json, value));
          json.writeEndArray();
        },
        (out, values) -> PackedList.write(out, values, item),
        in -> PackedList.read(in, item));
  }

  static ValueType<Fields> object(List<Field<?>> members) {
    return new ValueType<>(
        node -> Fields.parse(node, members, List.of()),
        (json, fields) -> {
          fields.writeProperties(json.writeStartObject(), members);
          json.writeEndObject();
        },
        (out, fields) -> fields.encode(out),
        Fields::decode);
  }

  /** This type, with a further check on what callers send. */
  ValueType<T> checked(UnaryOperator<T> check) {
    return new ValueType<>(parse.andThen(check), print, encode, decode);
  }

  static int indexIn(List<String> words, String word) {
    int index = words.indexOf(word.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw invalid(quote(word) + " is not known" + Suggestions.choices(word, words));
    }
    return index;
  }

  static String string(JsonNode node) {
    if (!node.isString()) {
      throw mismatch("text", node);
    }
    return node.stringValue();
  }

  static boolean flag(JsonNode node) {
    if (!node.isBoolean()) {
      throw mismatch("true or false", node);
    }
    return node.booleanValue();
  }

  static long whole(JsonNode node, long least, long most) {
    if (!node.isNumber()
        || !node.canConvertToLong()
        || node.longValue() < least
        || node.longValue() > most) {
      throw mismatch(
          "a whole number from " + least + (most < Integer.MAX_VALUE ? " to " + most : " up"),
          node);
    }
    return node.longValue();
  }

  static Refusal mismatch(String expected, JsonNode found) {
    String what =
        found.isArray()
            ? "a list"
            : found.isObject()
                ? "an object"
                : found.isString()
                    ? "the text " + quote(found.stringValue())
                    : found.isMissingNode() ? "nothing" : found.toString();
    return invalid("expected " + expected + ", not " + what);
  }

  /** Most ids are UUIDs, and every answer that is kept for a retry holds one. */
  private static void writeId(ByteBuf out, String id) {
    boolean packed = Literals.isUuid(id);
    out.writeBoolean(packed);
    if (packed) {
      UUID uuid = UUID.fromString(id);
      out.writeLong(uuid.getMostSignificantBits()).writeLong(uuid.getLeastSignificantBits());
    } else {
      Wire.writeString(out, id);
    }
  }

  private static String readId(ByteBuf in) {
    return in.readBoolean()
        ? new UUID(in.readLong(), in.readLong()).toString()
        : Wire.readString(in);
  }

  private List<T> parseAll(JsonNode node, int most) {
    if (!node.isArray()) {
      throw mismatch("a list", node);
    }
    if (node.size() > most) {
      throw new Refusal(
          Code.TOO_LARGE, "the list has " + node.size() + " entries, and the limit is " + most);
    }
    List<T> values = new ArrayList<>(node.size());
    for (JsonNode item : node) {
      try {
        values.add(parse.apply(item));
      } catch (Refusal refusal) {
        throw refusal.in("[" + values.size() + "]");
      }
    }
    return values;
  }

  private static <T> ValueType<T> text(
      Function<String, T> parse,
      Function<T, String> spell,
      BiConsumer<ByteBuf, T> encode,
      Function<ByteBuf, T> decode) {
    return new ValueType<>(
        node -> parse.apply(string(node).strip()),
        (json, value) -> json.writeString(spell.apply(value)),
        encode,
        decode);
  }
}
