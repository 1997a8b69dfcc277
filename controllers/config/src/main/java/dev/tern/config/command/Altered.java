package dev.tern.config.command;

import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.model.Kind;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * How what a change did differs from what its operations say. Mostly it does not.
 *
 * @param revision what the resources that it wrote got, or 0 if it wrote none
 * @param idle the rising places of the operations whose resources stayed as they were
 * @param others the resources that it changed or deleted without naming them
 * @param placed the switches of its ports. {@link #write} leaves them out
 */
public record Altered(long revision, List<Integer> idle, List<Step> others, List<Placed> placed) {
  /** The port of one of the {@link #steps} had a binding on a switch, before or after. */
  public record Placed(int step, int switchKey) {}

  public Altered(long revision, List<Integer> idle, List<Step> others) {
    this(revision, idle, others, List.of());
  }

  /** What happened to one resource. */
  public record Step(Verb verb, ResourceName target) {}

  /** Every resource that the change altered: the operations that did something, then the others. */
  public List<Step> steps(List<Operation> ops) {
    List<Step> steps = new ArrayList<>();
    for (int i = 0, skipped = 0; i < ops.size(); i++) {
      if (skipped < idle.size() && idle.get(skipped) == i) {
        skipped++;
      } else {
        steps.add(new Step(ops.get(i).verb(), ops.get(i).target()));
      }
    }
    steps.addAll(others);
    return steps;
  }

  /** Whether a change of so many operations left everything as it was. */
  public boolean isNothing(int operations) {
    return idle.size() == operations && others.isEmpty();
  }

  public void write(ByteBuf out) {
    Wire.writeVarLong(out, revision);
    Wire.writeNumbers(out, idle);
    Wire.writeVarLong(out, others.size());
    for (int i = 0; i < others.size(); i++) {
      Step step = others.get(i);
      out.writeByte(step.verb.id()).writeByte(step.target.kind().id());
      Wire.writeString(out, step.target.tenant());
      Wire.writeString(out, step.target.name());
    }
  }

  public static Altered read(ByteBuf in) {
    return new Altered(
        Wire.readVarLong(in),
        Wire.readList(in, Wire::readVarInt),
        Wire.readList(
            in,
            from ->
                new Step(
                    Verb.BY_ID.read(from),
                    new ResourceName(
                        Kind.read(from), Wire.readString(from), Wire.readString(from)))));
  }
}
