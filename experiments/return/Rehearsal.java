package dev.tern.config;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Applies the usual changes to a scratch machine, so that the JVM compiles that code during a load. */
public final class Rehearsal {
  private final ConfigMachine machine = new ConfigMachine();
  private int count;

  public int run(BooleanSupplier wanted) {
    machine.found(1);
    for (int i = 0; i < 8; i++) {
      apply(parse("'op':'put','kind':'switch','name':'h%d','address':'tcp:192.0.2.%<d:1','datapath_id':'00000000000000a%<d','tunnel_ip':'192.0.2.1%<d'".formatted(i)));
    }
    apply(parse("'op':'put','kind':'tenant','name':'t'"));
    apply(parse("'op':'put','kind':'network','tenant':'t','name':'n'"));
    apply(parse("'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/16'"));
    List<List<Operation>> round = new ArrayList<>();
    for (String step : List.of("'op':'put','subnet':'s','security_groups':['g'],'switch':'h%d'", "'op':'patch','switch':'h%d'", "'op':'delete'")) {
      round.add(parse("'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[{'direction':'ingress','remote_cidr':'10.%d.0.0/16'}]".formatted(round.size())));
      for (int i = 0; i < 10; i++) {
        round.add(parse(step.formatted(round.size() % 8) + ",'kind':'port','tenant':'t','name':'p" + i + "'"));
      }
    }
    while (wanted.getAsBoolean()) {
      round.forEach(this::apply);
      machine.apply(count, List.of(new Command.Settle(Long.MAX_VALUE, List.of()).encode()));
    }
    return count;
  }

  private static List<Operation> parse(String op) {
    return OperationParser.operations(Json.MAPPER.readTree(("[{" + op + "}]").replace('\'', '"')));
  }

  private void apply(List<Operation> ops) {
    byte[] command = new Command.Submit(Caller.OPERATOR, new Change(ops, "k" + count++)).encode();
    if (machine.apply(count, List.of(command)).results().getFirst() instanceof Result.Refused no) {
      throw new IllegalStateException(no.toString());
    }
  }
}
