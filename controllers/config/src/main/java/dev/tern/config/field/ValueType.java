package dev.tern.config.field;

import static dev.tern.config.field.Refusal.invalid;
import static dev.tern.node.Suggestions.quote;

import dev.tern.config.field.Problem.Code;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.IpAddress.Family;
import dev.tern.model.StoredId;
import dev.tern.model.StoredIds;
import dev.tern.model.SwitchAddress;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.Suggestions;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One type of field value in its two spellings. JSON comes from callers and is checked; bytes come
 * from the log and are trusted.
 *
 * @param describe gives a new JSON Schema
 * @param level gives the {@link FeatureLevel} that a value needs
 */
public record ValueType<T>(
    Function<JsonNode, T> parse,
    BiConsumer<JsonGenerator, T> print,
    BiConsumer<ByteBuf, T> encode,
    Function<ByteBuf, T> decode,
    Function<Form, ObjectNode> describe,
    ToIntFunction<T> level) {
  /** One of the values of a {@link #choice}, with its id in the log. */
  public record Word<E extends Enum<E>>(int id, E value, int level) implements StoredId {}

  private static final String OCTETS = "[0-9]{1,3}([.][0-9]{1,3}){3}";
  private static final String HEXTETS = "(([0-9a-fA-F]{1,4}:){6}|[0-9a-fA-F:]*::)[0-9a-fA-F:.]*";

  public static final ValueType<String> NAME =
      text(Literals::name, name -> name, Wire::writeString, Wire::readString)
          .described(_ -> keyword("$ref", "#/components/schemas/Name"));
  public static final ValueType<String> IFACE_ID = id("an interface id");
  public static final ValueType<String> FOREIGN_ID = id("an id");
  public static final ValueType<String> HOSTNAME =
      text(Literals::hostname, name -> name, Wire::writeString, Wire::readString)
          .with("pattern", "^" + Literals.LABEL + "$");
  public static final ValueType<String> DOMAIN =
      text(Literals::domain, name -> name, Wire::writeString, Wire::readString)
          .described(_ -> keyword("type", "string").put("maxLength", Limits.DOMAIN_LENGTH))
          .with("pattern", "^" + Literals.LABELS + "[.]?$");
  public static final ValueType<String> URL_PATH =
      text(Literals::urlPath, path -> path, Wire::writeString, Wire::readString)
          .described(_ -> keyword("type", "string").put("maxLength", Limits.CHECK_PATH_LENGTH))
          .with("pattern", "^" + Literals.URL_PATH + "$")
          .example("/healthy");
  public static final ValueType<String> DESCRIPTION =
      text(Literals::description, text -> text, Wire::writeString, Wire::readString)
          .described(_ -> keyword("type", "string").put("maxLength", Limits.DESCRIPTION_LENGTH));
  public static final ValueType<Integer> IP =
      text(Literals::hostIp, Addresses::ip, ByteBuf::writeInt, ByteBuf::readInt)
          .with("format", "ipv4");
  public static final ValueType<Long> MAC =
      text(Literals::portMac, Addresses::mac, Wire::writeVarLong, Wire::readVarLong)
          .with("pattern", "^[0-9a-fA-F]{2}([:-][0-9a-fA-F]{2}){5}$");
  public static final ValueType<Long> HEX_ID =
      text(Literals::hexId, HexFormat.of()::toHexDigits, ByteBuf::writeLong, ByteBuf::readLong)
          .with("pattern", "^[0-9a-fA-F]{16}$");
  public static final ValueType<SwitchAddress> LISTENER =
      text(
              Literals::listener,
              SwitchAddress::toString,
              (out, to) ->
                  Wire.writeString(out.writeBoolean(to.tls()).writeShort(to.port()), to.host()),
              in -> {
                boolean tls = in.readBoolean();
                int port = in.readUnsignedShort();
                return new SwitchAddress(tls, Wire.readString(in), port);
              })
          .with(
              "pattern",
              "^(tcp|ssl):([A-Za-z0-9_][A-Za-z0-9_.-]*|\\[[0-9A-Fa-f:.]+\\]):[0-9]{1,5}$")
          .needing(FeatureLevel.STEADY, SwitchAddress::isIpv6);
  public static final ValueType<Boolean> FLAG =
      new ValueType<>(
          ValueType::flag,
          JsonGenerator::writeBoolean,
          ByteBuf::writeBoolean,
          ByteBuf::readBoolean,
          _ -> keyword("type", "boolean"),
          _ -> FeatureLevel.FIRST);

  public static final ValueType<Integer> MTU = number(576, 9216);

  public static final ValueType<IpAddress> IP6 = ip6(Ipv6Literals::hostIp);

  /** It may be link-local. */
  public static final ValueType<IpAddress> ROUTER_IP6 = ip6(Ipv6Literals::ip);

  /** Of either family. No IPv4 host has the address 0, so that announces an IPv6 one. */
  public static final ValueType<IpAddress> ANY_IP =
      text(
              Ipv6Literals::anyHostIp,
              IpAddress::toString,
              (out, ip) -> ip.writeTo(ip.isV6() ? out.writeInt(0) : out),
              in -> {
                int ip = in.readInt();
                return ip == 0 ? IpAddress.read(Family.IPV6, in) : IpAddress.v4(ip);
              })
          .with("pattern", "^(" + OCTETS + "|" + HEXTETS + ")$")
          .example("10.0.1.5")
          .ipv6If(IpAddress::isV6);

  public static final ValueType<Cidr> ANY_RANGE =
      range(Ipv6Literals::anyCidr)
          .with("pattern", "^(" + OCTETS + "|" + HEXTETS + ")/[0-9]{1,3}$")
          .ipv6If(range -> range.first().isV6());

  public static final ValueType<Cidr> RANGE6 =
      range(Ipv6Literals::routedCidr, Cidr::toString)
          .with("pattern", "^" + HEXTETS + "/[0-9]{1,3}$")
          .example("2001:db8::/48");

  public static final ValueType<Cidr> SUBNET6 =
      range(
              Ipv6Literals::subnetCidr,
              range -> range.equals(Ipv6Literals.AUTO) ? "auto" : range.toString())
          .with("pattern", "^(auto|" + HEXTETS + "/64)$")
          .example("2001:db8:0:1::/64");

  /** One machine's address is written without a prefix. */
  public static final ValueType<Cidr> IP_OR_RANGE =
      range(
              text ->
                  text.contains("/")
                      ? Ipv6Literals.anyCidr(text)
                      : Cidr.of(Ipv6Literals.anyHostIp(text)),
              range ->
                  range.single() && (range.first().isV6() || Literals.isHost(range.base()))
                      ? range.first().toString()
                      : range.toString())
          .with("pattern", "^(" + OCTETS + "|" + HEXTETS + ")(/[0-9]{1,3})?$")
          .ipv6If(range -> range.first().isV6())
          .needing(FeatureLevel.STEADY, range -> range.first().isV6() && range.single());

  private static ValueType<IpAddress> ip6(Function<String, IpAddress> parse) {
    return text(
            parse,
            IpAddress::toString,
            (out, ip) -> ip.writeTo(out),
            in -> IpAddress.read(Family.IPV6, in))
        .with("format", "ipv6");
  }

  private static ValueType<String> id(String what) {
    return text(text -> Literals.id(text, what), id -> id, ValueType::writeId, ValueType::readId)
        .with("pattern", "^[A-Za-z0-9_][A-Za-z0-9_.:-]{0,127}$");
  }

  public static ValueType<Cidr> range(Function<String, Cidr> parse) {
    return range(parse, Cidr::toString)
        .with("pattern", "^" + OCTETS + "/[0-9]{1,2}$")
        .example("10.0.1.0/24");
  }

  private static ValueType<Cidr> range(Function<String, Cidr> parse, Function<Cidr, String> spell) {
    return text(parse, spell, (out, cidr) -> cidr.writeTo(out), Cidr::read);
  }

  public static ValueType<Integer> number(int least, int most) {
    return new ValueType<>(
        node -> (int) whole(node, least, most),
        (json, value) -> json.writeNumber(value.intValue()),
        (out, value) -> Wire.writeVarLong(out, value),
        Wire::readVarInt,
        _ -> keyword("type", "integer").put("minimum", least).put("maximum", most),
        _ -> FeatureLevel.FIRST);
  }

  /** One of a few words, in any case. */
  public static <E extends Enum<E>> ValueType<E> choice(List<Word<E>> all) {
    var byId = new StoredIds<>("value", all);
    List<E> values = all.stream().map(Word::value).toList();
    List<String> words =
        values.stream().map(value -> value.name().toLowerCase(Locale.ROOT)).toList();
    return new ValueType<>(
        node -> values.get(indexIn(words, string(node).strip())),
        (json, value) -> json.writeString(words.get(values.indexOf(value))),
        (out, value) -> out.writeByte(all.get(values.indexOf(value)).id()),
        in -> byId.read(in).value(),
        _ -> keyword("type", "string").set("enum", Json.MAPPER.valueToTree(words)),
        value -> all.get(values.indexOf(value)).level());
  }

  /** A patch replaces a list whole. */
  public static <T> ValueType<List<T>> list(ValueType<T> item, int most) {
    return new ValueType<>(
        node -> PackedList.of(item.parseAll(node, most), item),
        (json, values) -> {
          json.writeStartArray();
          values.forEach(value -> item.print.accept(json, value));
          json.writeEndArray();
        },
        (out, values) -> PackedList.write(out, values, item),
        in -> PackedList.read(in, item),
        form ->
            keyword("type", "array")
                .put("maxItems", most)
                .set("items", item.describe.apply(form == Form.SAVED ? form : Form.ITEM)),
        values -> values.stream().mapToInt(item.level).max().orElse(FeatureLevel.FIRST));
  }

  static ValueType<Fields> object(FieldSet<?> set) {
    return new ValueType<>(
        node -> Fields.parse(node, set.members(), List.of()),
        (json, fields) -> {
          fields.writeProperties(json.writeStartObject(), set.members());
          json.writeEndObject();
        },
        (out, fields) -> fields.encode(out),
        in -> Fields.decode(in, set),
        form -> set.describe(form).put("additionalProperties", false),
        fields ->
            set.members().stream().mapToInt(fields::levelOf).max().orElse(FeatureLevel.FIRST));
  }

  /** This type, with a further check on what callers send. */
  ValueType<T> checked(Consumer<T> check) {
    return new ValueType<>(
        node -> {
          T value = parse.apply(node);
          check.accept(value);
          return value;
        },
        print,
        encode,
        decode,
        describe,
        level);
  }

  ValueType<T> printedAs(UnaryOperator<T> shown) {
    return new ValueType<>(
        parse,
        (json, value) -> print.accept(json, shown.apply(value)),
        encode,
        decode,
        describe,
        level);
  }

  public ValueType<T> described(Function<Form, ObjectNode> schema) {
    return new ValueType<>(parse, print, encode, decode, schema, level);
  }

  private ValueType<T> with(String keyword, String value) {
    return described(form -> describe.apply(form).put(keyword, value));
  }

  private ValueType<T> example(String value) {
    return described(
        form -> describe.apply(form).set("examples", Json.MAPPER.createArrayNode().add(value)));
  }

  /** Older releases cannot read such values. */
  private ValueType<T> ipv6If(Predicate<T> isV6) {
    return needing(FeatureLevel.REGION, isV6);
  }

  private ValueType<T> needing(int needed, Predicate<T> which) {
    return new ValueType<>(
        parse,
        print,
        encode,
        decode,
        describe,
        value ->
            Math.max(level.applyAsInt(value), which.test(value) ? needed : FeatureLevel.FIRST));
  }

  private static ObjectNode keyword(String name, String value) {
    return Json.MAPPER.createObjectNode().put(name, value);
  }

  public static int indexIn(List<String> words, String word) {
    int index = words.indexOf(word.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw invalid(quote(word) + " is not known" + Suggestions.choices(word, words));
    }
    return index;
  }

  public static String string(JsonNode node) {
    if (!node.isString()) {
      throw mismatch("text", node);
    }
    return node.stringValue();
  }

  public static boolean flag(JsonNode node) {
    if (!node.isBoolean()) {
      throw mismatch("true or false", node);
    }
    return node.booleanValue();
  }

  public static long whole(JsonNode node, long least, long most) {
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

  public static Refusal mismatch(String expected, JsonNode found) {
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
      out.writeLong(hex(id, 0, 8) << 32 | hex(id, 9, 13) << 16 | hex(id, 14, 18));
      out.writeLong(hex(id, 19, 23) << 48 | hex(id, 24, 36));
    } else {
      Wire.writeString(out, id);
    }
  }

  /** Takes digits and small letters that are known to be such. */
  private static long hex(String text, int from, int to) {
    long value = 0;
    for (int i = from; i < to; i++) {
      int c = text.charAt(i);
      value = (value << 4) + (c & 0xf) + 9L * (c >> 6);
    }
    return value;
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
        decode,
        _ -> keyword("type", "string"),
        _ -> FeatureLevel.FIRST);
  }
}
