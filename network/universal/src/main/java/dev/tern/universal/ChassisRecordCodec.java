package dev.tern.universal;

import dev.tern.node.Digests;
import dev.tern.node.Endpoint;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord.BaseRule;
import dev.tern.universal.ChassisRecord.Enforce;
import dev.tern.universal.ChassisRecord.GroupRuleAdd;
import dev.tern.universal.ChassisRecord.GroupRuleRemove;
import dev.tern.universal.ChassisRecord.HeldPart;
import dev.tern.universal.ChassisRecord.Hold;
import dev.tern.universal.ChassisRecord.Lift;
import dev.tern.universal.ChassisRecord.RuleAdd;
import dev.tern.universal.ChassisRecord.RuleRemove;
import dev.tern.universal.ChassisRecord.SpanJoin;
import dev.tern.universal.ChassisRecord.SpanLeave;
import dev.tern.universal.ChassisRecord.SwitchDrop;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.UniversalRule.Local;
import dev.tern.universal.UniversalRule.Located;
import dev.tern.universal.UniversalRule.Shared;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * Every record starts with a type byte, a tenant's key and one more number, mostly a switch's key.
 * A changed layout takes a new type, so the type is also the format's version.
 */
final class ChassisRecordCodec {
  private static final int ADD_SHARED = 1;
  private static final int ADD_LOCAL = 2;
  private static final int ADD_LOCATED = 3;
  private static final int REMOVE = 4;
  private static final int JOIN = 5;
  private static final int LEAVE = 6;
  private static final int PUT_SWITCH = 7;
  private static final int DROP_SWITCH = 8;
  private static final int ADD_TO_GROUP = 9;
  private static final int REMOVE_FROM_GROUP = 10;
  private static final int ENFORCE = 11;
  private static final int LIFT = 12;
  private static final int HOLD = 13;
  private static final int HELD_PART = 14;
  private static final int BASE_RULE = 15;

  private ChassisRecordCodec() {}

  static byte[] encode(ChassisRecord record) {
    return Wire.toBytes(out -> write(out, record));
  }

  private static void write(ByteBuf out, ChassisRecord record) {
    switch (record) {
      case RuleAdd(Shared shared) ->
          writeRule(
              begin(out, ADD_SHARED, shared.tenant(), ChassisRecord.WHOLE_SPAN), shared.rule());
      case RuleAdd(Local local) ->
          writeRule(begin(out, ADD_LOCAL, local.tenant(), local.switchKey()), local.rule());
      case RuleAdd(Located located) -> {
        begin(out, ADD_LOCATED, located.tenant(), located.homeSwitch());
        writeRule(out, located.atHome());
        writeRule(out, located.elsewhere());
      }
      case BaseRule base ->
          writeRule(begin(out, BASE_RULE, base.tenant(), base.features()), base.rule());
      case RuleRemove(int tenant, int switchKey, long id) ->
          begin(out, REMOVE, tenant, switchKey).writeLong(id);
      case GroupRuleAdd(int tenant, int group, EncodedRule rule) ->
          writeRule(begin(out, ADD_TO_GROUP, tenant, group), rule);
      case GroupRuleRemove(int tenant, int group, long id) ->
          begin(out, REMOVE_FROM_GROUP, tenant, group).writeLong(id);
      case Enforce(int tenant, int switchKey, int group) ->
          Wire.writeVarLong(begin(out, ENFORCE, tenant, switchKey), group);
      case Lift(int tenant, int switchKey, int group) ->
          Wire.writeVarLong(begin(out, LIFT, tenant, switchKey), group);
      case Hold(int tenant, int switchKey) -> begin(out, HOLD, tenant, switchKey);
      case HeldPart(int tenant, int records) -> begin(out, HELD_PART, tenant, records);
      case SpanJoin(int tenant, int switchKey) -> begin(out, JOIN, tenant, switchKey);
      case SpanLeave(int tenant, int switchKey) -> begin(out, LEAVE, tenant, switchKey);
      case SwitchDrop(int key) -> begin(out, DROP_SWITCH, UniversalRule.SYSTEM_TENANT, key);
      case SwitchPut put -> {
        begin(out, PUT_SWITCH, UniversalRule.SYSTEM_TENANT, put.key());
        Wire.writeString(out, put.name());
        writeEndpoint(out, put.address());
        out.writeLong(put.datapathId()).writeLong(put.createdGroup());
        out.writeLong(put.adoptFrom()).writeBoolean(put.deleted());
      }
    }
  }

  static boolean putsSwitch(byte[] record) {
    return record.length > 0 && record[0] == PUT_SWITCH;
  }

  static ChassisRecord decode(byte[] record) {
    ByteBuf in = Unpooled.wrappedBuffer(record);
    int type = in.readByte();
    int tenant = Wire.readVarInt(in);
    int key = Wire.readVarInt(in);
    return switch (type) {
      case ADD_SHARED -> new RuleAdd(new Shared(tenant, readRule(in)));
      case ADD_LOCAL -> new RuleAdd(new Local(tenant, key, readRule(in)));
      case ADD_LOCATED -> new RuleAdd(new Located(tenant, key, readRule(in), readRule(in)));
      case BASE_RULE -> new BaseRule(key, readRule(in));
      case REMOVE -> new RuleRemove(tenant, key, in.readLong());
      case ADD_TO_GROUP -> new GroupRuleAdd(tenant, key, readRule(in));
      case REMOVE_FROM_GROUP -> new GroupRuleRemove(tenant, key, in.readLong());
      case ENFORCE -> new Enforce(tenant, key, Wire.readVarInt(in));
      case LIFT -> new Lift(tenant, key, Wire.readVarInt(in));
      case HOLD -> new Hold(tenant, key);
      case HELD_PART -> new HeldPart(tenant, key);
      case JOIN -> new SpanJoin(tenant, key);
      case LEAVE -> new SpanLeave(tenant, key);
      case DROP_SWITCH -> new SwitchDrop(key);
      case PUT_SWITCH ->
          new SwitchPut(
              key,
              Wire.readString(in),
              readEndpoint(in),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readBoolean());
      default -> throw new ProtocolException("unknown chassis record type " + type);
    };
  }

  static byte[] removalOf(byte[] addRecord) {
    ByteBuf in = Unpooled.wrappedBuffer(addRecord);
    int type = in.readByte();
    int tenant = Wire.readVarInt(in);
    int key = Wire.readVarInt(in);
    long id = Digests.of(addRecord);
    return encode(
        switch (type) {
          case ADD_SHARED, ADD_LOCATED -> new RuleRemove(tenant, ChassisRecord.WHOLE_SPAN, id);
          case ADD_LOCAL -> new RuleRemove(tenant, key, id);
          case ADD_TO_GROUP -> new GroupRuleRemove(tenant, key, id);
          default ->
              throw new IllegalArgumentException("a record of type " + type + " adds no rule");
        });
  }

  private static ByteBuf begin(ByteBuf out, int type, int tenant, int switchKey) {
    Wire.writeVarLong(out.writeByte(type), tenant);
    Wire.writeVarLong(out, switchKey);
    return out;
  }

  private static void writeEndpoint(ByteBuf out, Endpoint endpoint) {
    Wire.writeString(out, endpoint.host());
    out.writeShort(endpoint.port()).writeBoolean(endpoint.tls());
  }

  private static Endpoint readEndpoint(ByteBuf in) {
    return new Endpoint(Wire.readString(in), in.readUnsignedShort(), in.readBoolean());
  }

  private static void writeRule(ByteBuf out, EncodedRule rule) {
    Wire.writeBytes(out, rule.bytes());
  }

  private static EncodedRule readRule(ByteBuf in) {
    return EncodedRule.wrap(Wire.readBytes(in));
  }
}
