package dev.tern.config;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The group that one log entry's changes are joining. */
final class OpenGroup implements Transaction.Effects {
  private final State state;
  private final List<Change> changes = new ArrayList<>();
  private final List<byte[]> encodedChanges = new ArrayList<>();
  private final List<Result.Accepted> answers = new ArrayList<>();
  private final NetEffect effect = new NetEffect();

  OpenGroup(State state) {
    this.state = state;
  }

  /** Takes the command that holds the change, if there is one. */
  Result submit(Access access, Change change, @Nullable Logged logged) {
    Transaction transaction = state.begin(access);
    try {
      List<Operation> taken = transaction.run(change.ops());
      Change saved = access.isOperator() ? change : new Change(taken, change.idempotencyKey());
      changes.add(saved);
      encodedChanges.add(
          access.isOperator() && logged != null
              ? logged.change()
              : Wire.toBytes(out -> Change.encode(out, saved)));
    } catch (Refusal refusal) {
      return new Result.Refused(refusal.problem());
    }
    state.revision++;
    transaction.commit(this);
    answers.add(transaction.answer());
    return answers.getLast();
  }

  @Override
  public void saved(Resource resource, boolean created) {
    if (created && resource instanceof Switch node) {
      Switch tombstone = state.tombstones.remove(node.datapathId());
      if (tombstone != null) {
        effect.deleted(tombstone);
        IntStream left =
            state.numbers.ofports.registeredAgain(node.datapathId(), node.createdGroup());
        IntStream carried = state.store.referrers(node).stream().mapToInt(Resource::tenant);
        state.successions.add(tombstone, node, IntStream.concat(left, carried));
      }
    }
    effect.saved(resource, created);
  }

  @Override
  public void deleted(Resource resource) {
    if (resource instanceof Switch node) {
      Switch tombstone = node.tombstone(state.revision);
      state.tombstones.add(tombstone, state.position.group() + 1);
      effect.saved(tombstone, false);
      return;
    }
    if (resource instanceof Tenant) {
      state.tokens.revokeAll(resource.key());
    }
    effect.deleted(resource);
  }

  /** Numbers the group, unless no change was accepted. */
  @Nullable Group close() {
    if (changes.isEmpty()) {
      return null;
    }
    state.tombstones.removeSettled().forEach(effect::deleted);
    List<ConfigRecord> records = effect.records();
    List<byte[]> encoded = new ArrayList<>(records.size());
    ByteBuf scratch = Unpooled.buffer(128);
    Position last = state.position;
    long chain = Digests.HASH.hashLongLongToLong(last.chain(), last.group());
    for (ConfigRecord record : records) {
      record.writeTo(scratch.clear());
      encoded.add(ByteBufUtil.getBytes(scratch));
      chain = Digests.chain(chain, encoded.getLast());
    }
    state.position = new Position(last.cluster(), last.group() + 1, chain);
    return new Group(state.position, changes, encodedChanges, answers, records, encoded);
  }
}
