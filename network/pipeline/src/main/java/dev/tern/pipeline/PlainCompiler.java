package dev.tern.pipeline;

import dev.tern.model.Extent.Site;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Compiles one tenant from scratch, and keeps no rules. It is the reference that the incremental
 * compiler is checked against, and what dry runs and traces use.
 */
public final class PlainCompiler {
  private final SortedSet<Integer> span = new TreeSet<>();
  private final Map<Integer, SortedSet<Integer>> hostsOfGroup = new HashMap<>();
  private final Facts facts;
  private final Audiences audiences;

  /** Takes all the resources of one tenant, and builds no rule yet. */
  public PlainCompiler(Collection<? extends Resource> resources) {
    for (Resource resource : resources) {
      for (Site site : Pipeline.recipe(resource).sites()) {
        span.add(site.switchKey());
        for (int group : site.enforced()) {
          hostsOfGroup.computeIfAbsent(group, _ -> new TreeSet<>()).add(site.switchKey());
        }
      }
    }
    facts = Facts.among(resources);
    audiences = Audiences.among(resources, facts);
  }

  /**
   * Compiles all the resources of one tenant, given in any order. A switch holds {@link BaseRules}
   * besides its tenants' rules.
   */
  public static CompiledTenant compile(Collection<? extends Resource> resources) {
    List<UniversalRule> rules = new ArrayList<>();
    SortedSet<Integer> span = compile(resources, (rule, _) -> rules.add(rule));
    return new CompiledTenant(span, rules);
  }

  /** Hands over each rule once, with its cause, and returns the span. */
  public static SortedSet<Integer> compile(
      Collection<? extends Resource> resources, BiConsumer<UniversalRule, Cause> out) {
    return compile(resources, _ -> true, out);
  }

  /** The same, with only the rules of some of the resources. */
  public static SortedSet<Integer> compile(
      Collection<? extends Resource> resources,
      Predicate<Resource> wanted,
      BiConsumer<UniversalRule, Cause> out) {
    var compiler = new PlainCompiler(resources);
    resources.stream().filter(wanted).forEach(resource -> compiler.rulesOf(resource, out));
    return compiler.span;
  }

  /**
   * Hands over each rule of one of the resources. A network's include those of its {@link
   * Audience}.
   */
  public void rulesOf(Resource resource, BiConsumer<UniversalRule, Cause> out) {
    rulesOf(resource, _ -> true, out);
  }

  /** The same, but it may leave out what only other switches than these have. */
  public void rulesOf(
      Resource resource, IntPredicate switches, BiConsumer<UniversalRule, Cause> out) {
    rulesOf(resource, Pipeline.recipe(resource), out);
    if (resource.kind() == Kind.NETWORK) {
      audiences.of(resource.key(), switches).forEach(part -> rulesOf(resource, part, out));
    }
  }

  private void rulesOf(Resource resource, Recipe recipe, BiConsumer<UniversalRule, Cause> out) {
    List<Recipe.Fact> read = facts.readBy(recipe);
    var whole = new Cause(resource, 0);
    int place = 0;
    for (UniversalRule rule : recipe.spanRules(read)) {
      int entry = recipe.entryOf(place++);
      out.accept(rule, entry == 0 ? whole : new Cause(resource, entry));
    }
    for (Site site : recipe.sites()) {
      recipe.localRules(site, read).forEach(rule -> out.accept(rule, whole));
    }
    for (var rule : recipe.enforcedRules().entrySet()) {
      Cause cause = new Cause(resource, rule.getValue());
      for (int host : hostsOfGroup.getOrDefault(resource.key(), Collections.emptySortedSet())) {
        out.accept(new UniversalRule.Local(resource.tenant(), host, rule.getKey()), cause);
      }
    }
  }
}
