package dev.tern.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Change;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Excerpts tell each switch just what compiling the whole tenant does, after every group. */
class TenantExcerptsTest {
  private static final int SWITCHES = 6;

  private final ConfigMachine machine = new ConfigMachine();
  private final List<List<ConfigRecord>> groups = new ArrayList<>();
  private final Random random = new Random(Long.getLong("tern.seed", 1));

  @Test
  void forRandomChanges() {
    for (int i = 0; i < SWITCHES; i++) {
      change(
          ("{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:127.0.0.1:700%1$d',"
                  + "'datapath_id':'000000000000001%1$d','tunnel_ip':'100.64.0.1%1$d'}")
              .formatted(i));
    }
    change(
        """
        {'op':'put','kind':'external_network','name':'out','cidr':'192.0.2.0/24','switches':['hv-0']},
        {'op':'put','kind':'tenant','name':'t'},
        {'op':'put','kind':'network','tenant':'t','name':'n'},
        {'op':'put','kind':'router','tenant':'t','name':'r','external_network':'out'},
        {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24','router':'r'},
        {'op':'put','kind':'security_group','tenant':'t','name':'a','rules':[{'direction':'egress'}]},
        {'op':'put','kind':'security_group','tenant':'t','name':'b','rules':[{'direction':'ingress','remote_group':'b'}]},
        {'op':'put','kind':'port','tenant':'t','name':'p0','subnet':'s'},
        {'op':'put','kind':'floating_ip','tenant':'t','name':'f','external_network':'out','port':'p0'}
        """);
    for (int i = 0; i < 1500; i++) {
      change(
          Stream.generate(this::op).limit(random.nextInt(1, 3)).collect(Collectors.joining(",")));
    }
    assertThat(told(true)).isEqualTo(told(false));

    var excerpts = new TenantExcerpts(new Long2ObjectOpenHashMap<>());
    int excerpted = 0;
    for (List<ConfigRecord> records : groups) {
      excerpted += excerpts.around(records) == null ? 0 : 1;
      excerpts.apply(records);
    }
    assertThat(excerpted).isBetween(300, groups.size() - 50);
  }

  private String op() {
    String port = "'kind':'port','tenant':'t','name':'p" + random.nextInt(30) + "'";
    String home = "'hv-" + random.nextInt(SWITCHES) + "'";
    String patch = "{'op':'patch'," + port + ",";
    return switch (random.nextInt(12)) {
      case 0 -> "{'op':'delete'," + port + "}";
      case 1 -> patch + "'enabled':" + random.nextBoolean() + "}";
      case 2 -> patch + "'filtered':" + random.nextBoolean() + "}";
      case 3 -> patch + "'migrating_to':" + home + "}";
      case 4 -> patch + "'switch':" + home + "}";
      case 5 -> patch + "'ip':'10.0.0." + random.nextInt(50, 200) + "'}";
      case 6 -> patch + "'allowed_address_pairs':[{'ip':'10.0.0.250'}]}";
      case 7 ->
          "{'op':'patch','kind':'subnet','tenant':'t','name':'s','dhcp':"
              + random.nextBoolean()
              + "}";
      default ->
          "{'op':'put',%s,'subnet':'s','switch':%s,'security_groups':[%s]}"
              .formatted(port, home, List.of("", "'a'", "'b'", "'a','b'").get(random.nextInt(4)));
    };
  }

  private void change(String quotedOps) {
    var ops =
        OperationParser.operations(Json.MAPPER.readTree("[" + quotedOps.replace('\'', '"') + "]"));
    var group = machine.replay(FeatureLevel.TOP, List.of(new Change(ops, null))).group();
    if (group != null) {
      groups.add(
          group.records().stream().filter(it -> it.tenant() != Resource.SYSTEM_TENANT).toList());
      groups.removeIf(List::isEmpty);
    }
  }

  private Set<List<Number>> told(boolean byExcerpts) {
    var told = new HashSet<List<Number>>();
    var audits = new HashMap<Integer, Expecting>();
    for (int i = 0; i <= SWITCHES; i++) {
      int key = i;
      audits.put(
          key,
          (effect, digest, uses, size) -> told.add(List.of(effect.group, key, digest, uses, size)));
    }
    var run = new TenantRun(1, new Long2ObjectOpenHashMap<>(), audits, byExcerpts);
    var effects = new ArrayList<Effect>();
    for (List<ConfigRecord> records : groups) {
      effects.add(new Effect(effects.size()));
      run.add(effects.getLast(), records);
    }
    run.run();
    effects.forEach(effect -> told.add(List.of(effect.group, effect.rules())));
    return told;
  }
}
