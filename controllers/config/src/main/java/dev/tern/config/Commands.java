package dev.tern.config;

import dev.tern.config.command.AnswerSpace;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Budget;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Caller.Token;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Grant;
import dev.tern.config.command.Logged;
import dev.tern.config.command.Result;
import dev.tern.config.command.TokenAct;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.state.State;
import dev.tern.config.state.Tokens;
import dev.tern.confirm.log.InstalledChanges;
import dev.tern.model.Resource;
import dev.tern.node.Feature;
import dev.tern.node.map.ShardMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the commands of one log entry, in order. This is where a new command gets its effect. */
final class Commands {
  private final State state;
  private final OpenGroup group;
  private final long timeMillis;

  Commands(State state, OpenGroup group, long timeMillis) {
    this.state = state;
    this.group = group;
    this.timeMillis = timeMillis;
  }

  /** A rise of the level holds for the whole entry. */
  List<Result> apply(List<byte[]> commands, Consumer<@Nullable Cost> meter) {
    for (byte[] command : commands) {
      if (command[0] == Command.RaiseLevel.TYPE) {
        new LevelRise(state, group).to(((Command.RaiseLevel) Command.decode(command)).to(), false);
      }
    }
    List<Result> results = new ArrayList<>(commands.size());
    for (Logged logged : new LookAhead(state).through(commands)) {
      try {
        results.add(apply(logged));
      } catch (Refusal refusal) {
        results.add(new Result.Refused(refusal.problem()));
      } catch (BudgetSpending.Deferral deferral) {
        results.add(new Result.Deferred(deferral.ticket));
      }
      meter.accept(group.takeCost());
    }
    return results;
  }

  private Result apply(Logged logged) {
    switch (logged.command) {
      case Command.Submit(Caller caller, Change change) -> {
        Access access = state.tokens.authenticate(caller);
        Answers.Key key = logged.key(access);
        return key == null
            ? first(logged, access, change, AnswerSpace.ENOUGH)
            : state.answers.answer(
                access, key, change.ops(), room -> first(logged, access, change, room));
      }
      case Command.OnBehalf call -> {
        return onBehalf(call, logged.cameAt);
      }
      case Command.Conditional _,
          Command.Revert _,
          Command.Dated _,
          Command.Sparing _,
          Command.Refuse _,
          Command.Resubmit _ ->
          throw new IllegalArgumentException("a submit was not unwrapped");
      case Command.Settle(long through, List<Integer> lagging, var confirmed) ->
          state.settle(through, new IntOpenHashSet(lagging), confirmed);
      case Command.IssueToken(String name, Token token) -> {
        return call(new Command.GrantToken(Access.Role.TENANT, name, token, 0, 0), null, 0);
      }
      case Command.GrantToken _,
          Command.RevokeToken _,
          Command.Forget _,
          Command.Remap _,
          Command.Roll _ -> {
        return call(logged.command, null, timeMillis);
      }
      case Command.Installed(long through, var spans) ->
          state.installed.add(
              through,
              spans,
              state.levels.has(Feature.SHARED_INSTALLED_SPANS) ? InstalledChanges.SHARED_SPANS : 0);
      case Command.LimitRules(long perChange) -> state.rulesPerChange = perChange;
      case Command.NameTunnels(var groups) -> state.noteTunnels(groups);
      case Command.Lost(var stays) -> state.installed.lost.put(stays);
      case Command.LimitAnswers(String member, long bytes) -> state.rooms.set(member, bytes);
      case Command.Allow(Budget budget) -> state.spending.follow(budget);
      case Command.RaiseLevel _,
          Command.ReportUsage _,
          Command.TellRefused _,
          Command.Withdraw _ -> {}
      case Command.ReportUp(var seats, long seen) ->
          seats.forEach((key, taken) -> state.upPorts.report(state.store, key, taken, seen));
    }
    return new Result.Done();
  }

  /**
   * These answers are short and only operators get them, so they are kept when the room is full.
   */
  private Result onBehalf(Command.OnBehalf request, long cameAt) {
    Access access = state.tokens.authenticate(request.caller());
    if (request.idempotencyKey() == null) {
      return call(request.call(), access, timeMillis);
    }
    return state.answers.answer(
        access,
        request.key(access, request.idempotencyKey()),
        List.of(),
        _ -> {
          state.answers.checkAge(cameAt);
          try {
            return call(request.call(), access, timeMillis);
          } catch (Refusal refusal) {
            return new Result.Refused(refusal.problem().explained(""));
          }
        });
  }

  /** With a caller, an issue or a revocation joins the group, and so reaches the audit trail. */
  private Result call(Command command, @Nullable Access by, long atMillis) {
    switch (command) {
      case Command.GrantToken(var role, String name, Token token, long request, long salt) -> {
        Access access =
            role == Access.Role.TENANT
                ? Tokens.ofTenant(tenant(name).key(), name, token)
                : Access.named(role, name);
        Grant grant = state.tokens.issue(new Grant(token, access, atMillis, request, salt));
        if (by != null && grant.token().equals(token)) {
          group.add(TokenAct.of(by, true, grant));
        }
        return new Result.Granted(grant);
      }
      case Command.RevokeToken(String name, String id) -> {
        Grant grant =
            state.tokens.revoke(
                name.isEmpty() ? Resource.SYSTEM_TENANT : tenant(name).key(), name, id);
        if (by != null) {
          group.add(TokenAct.of(by, false, grant));
        }
      }
      case Command.Forget(String name) -> group.forget(name);
      case Command.Remap(ShardMap map) -> state.map.replace(map);
      case Command.Roll(long began, int step, var next) -> state.rollout.replace(began, step, next);
      default -> throw new IllegalArgumentException("not an operator's call");
    }
    return new Result.Done();
  }

  /** Tries a change that has no answer yet. */
  private Result first(Logged logged, Access access, Change change, AnswerSpace room) {
    state.answers.checkAge(logged.cameAt);
    if (!room.takesRefusal()
        && (logged.refusal != null || !state.levels.has(Feature.REVOCATIONS_IN_A_FULL_ROOM))) {
      throw Answers.full("");
    }
    logged.room = room;
    return logged.refusal == null
        ? group.submit(access, change, logged)
        : new Result.Refused(logged.refusal);
  }

  private Resource tenant(String name) {
    ResourceName wanted = ResourceName.ofTenant(name);
    Resource tenant = state.store.find(wanted);
    if (tenant == null) {
      throw Refusal.missing(wanted);
    }
    return tenant;
  }
}
