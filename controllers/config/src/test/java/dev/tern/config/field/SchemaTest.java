package dev.tern.config.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.field.ValueType.Word;
import dev.tern.config.schema.Schema;
import dev.tern.model.Cidr;
import dev.tern.model.ConfigRecord;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Quota;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup.Direction;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.Unpooled;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the declaration of any kind must keep to, and the compiler cannot see. */
class SchemaTest {
  /** Every stored id at feature level 4. Logs hold these, so none may change. */
  private static final List<String> STORED =
      List.of(
          """
          switch=0 switch.address=22 switch.ovsdb=33 switch.datapath_id=23 switch.tunnel_ip=24
          switch.adopt_from=25 tenant=1 tenant.quota=31 tenant.quota.networks=26
          tenant.quota.routers=27 tenant.quota.subnets=28 tenant.quota.security_groups=29
          tenant.quota.ports=30 network=2 router=3 router.routes=21 router.routes.destination=19
          router.routes.nexthop=20 subnet=4 subnet.network=15 subnet.cidr=16 subnet.gateway_ip=17
          subnet.router=18 security_group=5 security_group.rules=14 security_group.rules.direction=8
          security_group.rules.protocol=9 security_group.rules.port_min=10
          security_group.rules.port_max=11 security_group.rules.remote_cidr=12
          security_group.rules.remote_group=13 port=6 port.subnet=0 port.ip=1 port.mac=2
          port.switch=3 port.ofport=4 port.iface_id=32 port.security_groups=5 port.filtered=6
          port.enabled=7 port.up=34 port.by_number=35
          """
              .split("\\s+", 0));

  private record Declared(Kind kind, String path, int id, int level, Kind target) {
    @Override
    public String toString() {
      return path + "=" + id;
    }
  }

  private int samples;

  @Test
  void storedIdsStay() {
    assertThat(declared()).map(Declared::toString).containsAll(STORED);
  }

  @Test
  void aNewKindOrFieldWaitsForANewFeatureLevel() {
    for (Declared each : declared()) {
      int least = STORED.contains(each.toString()) ? FeatureLevel.FIRST : FeatureLevel.HISTORY + 1;
      assertThat(each.level)
          .as("the level of " + each.path)
          .isBetween(least, Math.max(least, FeatureLevel.TOP));
    }
  }

  @Test
  void aKindRefersOnlyToItselfAndEarlierKinds() {
    assertThat(declared())
        .noneMatch(each -> each.target != null && each.target.compareTo(each.kind) > 0);
  }

  @ParameterizedTest
  @EnumSource
  void everyComponentOfARecordIsStored(Kind kind) throws ReflectiveOperationException {
    Resource resource = (Resource) sample(Schema.of(kind).type);
    var put = new ConfigRecord.Put(resource);
    assertThat(resource.kind()).isEqualTo(kind);
    assertThat(ConfigRecord.decode(put.encode())).isEqualTo(put);
  }

  @Test
  void fieldsOfTwoKindsMayShareAnIdUpToTheLast() {
    var ours = new FieldSet<Boolean>();
    Field<Boolean> our = ours.value(Field.IDS - 1, "our", ValueType.FLAG, flag -> flag);
    Field<Boolean> their =
        new FieldSet<Boolean>().value(Field.IDS - 1, "their", ValueType.FLAG, flag -> flag);
    byte[] bytes = Wire.toBytes(Fields.EMPTY.with(our, true)::encode);
    Fields read = Fields.decode(Unpooled.wrappedBuffer(bytes), ours);
    assertThat(read.get(our)).isTrue();
    assertThat(read.mentions(their)).isFalse();
    assertThatThrownBy(() -> ours.readOnly(Field.IDS - 1, "twin", ValueType.FLAG))
        .hasMessage("our and twin have the same stored id");
  }

  @Test
  void aWordInsideAListBringsItsFeatureLevel() {
    var inner = new FieldSet<Direction>();
    var words =
        List.of(
            new Word<>(5, Direction.INGRESS, FeatureLevel.FIRST),
            new Word<>(2, Direction.EGRESS, 9));
    Field<Direction> word = inner.value(0, "word", ValueType.choice(words), each -> each);
    var outer = new FieldSet<List<Direction>>();
    var list = outer.objects(0, "list", inner, 2, all -> all, _ -> {}, _ -> {});
    Fields old = Fields.EMPTY.with(word, Direction.INGRESS);
    Fields later = Fields.EMPTY.with(word, Direction.EGRESS);
    assertThat(Wire.toBytes(old::encode)).endsWith(5);
    assertThat(Fields.EMPTY.with(list, List.of(old)).levelOf(list)).isEqualTo(FeatureLevel.FIRST);
    assertThat(Fields.EMPTY.with(list, List.of(old, later)).levelOf(list)).isEqualTo(9);
  }

  private static List<Declared> declared() {
    List<Declared> all = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      addAll(
          new Declared(kind, kind.toString(), kind.id(), kind.level(), null),
          Schema.of(kind).fields,
          all);
    }
    return all;
  }

  private static void addAll(Declared parent, FieldSet<?> inside, List<Declared> all) {
    all.add(parent);
    for (Field<?> field : inside == null ? List.<Field<?>>of() : inside.members()) {
      String path = parent.path + "." + field.name();
      int level = Math.max(parent.level, field.level());
      addAll(new Declared(parent.kind, path, field.id(), level, field.target), field.inner, all);
    }
  }

  /** A value in which nothing is absent, zero or false, and no two numbers are alike. */
  private Object sample(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list) {
      return List.of(sample(list.getActualTypeArguments()[0]));
    }
    Class<?> of = (Class<?>) type;
    if (of == Router.Route.class) {
      return new Router.Route(
          Cidr.of((IpAddress) sample(IpAddress.class)), (IpAddress) sample(IpAddress.class));
    }
    if (of == Quota.class) {
      Quota quota = Quota.NONE;
      for (Kind kind : Kind.values()) {
        quota = kind.inTenant() ? quota.with(kind, ++samples) : quota;
      }
      return quota;
    }
    if (of.isRecord() && of != Cidr.class && of != IpAddress.class) {
      List<Object> values = new ArrayList<>();
      List<Class<?>> types = new ArrayList<>();
      for (RecordComponent component : of.getRecordComponents()) {
        values.add(sample(component.getGenericType()));
        types.add(component.getType());
      }
      return of.getConstructor(types.toArray(Class<?>[]::new)).newInstance(values.toArray());
    }
    return of.isEnum()
        ? List.of(of.getEnumConstants()).getLast()
        : switch (of.getSimpleName()) {
          case "int", "Integer" -> Integer.valueOf(++samples);
          case "long", "Long" -> Long.valueOf(++samples);
          case "boolean", "Boolean" -> true;
          case "String" -> "text" + ++samples;
          case "IpAddress" -> IpAddress.v6((Long) sample(long.class), ++samples);
          case "Cidr" -> new Cidr(++samples << 8, 24);
          default -> throw new AssertionError("add a sample of " + of);
        };
  }
}
