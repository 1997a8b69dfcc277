package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.PortDirectory;
import dev.tern.universal.Portion;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Ticks the rules that a switch lists off those that it should hold, as they arrive. It keeps only
 * what differs, and one bit for each rule that is shared.
 */
public final class TableComparison {
  private final SheetExcerpts shared = new SheetExcerpts();
  private final SheetExcerpt own;
  private final List<EncodedRule> strays = new ArrayList<>();

  /**
   * Takes long for a large table, unlike {@link #listed}.
   *
   * @param fill the edits that, merged, fill an empty table
   * @param listsMost false if the switch is probably empty, so that nothing need be indexed ahead
   */
  public TableComparison(List<RuleEdit> fill, Portion portion, int switchKey, boolean listsMost) {
    Delta wanted =
        Deltas.of(
            portion.equals(Portion.WHOLE)
                ? fill
                : fill.stream().map(edit -> edit.only(portion::has, switchKey)).toList(),
            switchKey);
    wanted.shared.forEach(shared::add);
    own = SheetExcerpt.of(wanted.ownAdds);
    if (listsMost) {
      own.sheet.index();
      shared.all.forEach(excerpt -> excerpt.sheet.index());
    }
  }

  /** The wanted rules that take memory for this switch alone. */
  public int ownRules() {
    return own.sheet.rules.size();
  }

  /**
   * Takes a rule in the switch's own spelling, which is decoded only where it differs.
   *
   * @return false if the rule is not wanted, and so is kept
   */
  public boolean listed(EncodedRule asListed) {
    if (take(asListed)) {
      return true;
    }
    EncodedRule rule = asListed.respelled();
    boolean wanted = take(rule);
    if (!wanted) {
      strays.add(rule);
    }
    return wanted;
  }

  private boolean take(EncodedRule rule) {
    long digest = DesiredTable.digestOf(rule);
    return shared.take(rule, digest) || own.take(digest);
  }

  /** What was listed and is not wanted, and the reverse. A replaced rule is on both sides. */
  public Delta difference() {
    List<EncodedRule> few = own.rules();
    var many = new ArrayList<SheetExcerpt>();
    for (SheetExcerpt missing : shared.all) {
      if (2 * missing.size() > missing.sheet.rules.size()) {
        many.add(missing);
      } else {
        few.addAll(missing.rules());
      }
    }
    return new Delta(strays, many, few);
  }

  /** The flow-mods that make a whole table right. This too may take long. */
  public Delta repair() {
    Delta all = difference().encoded();
    if (strays.stream().allMatch(rule -> rule.table() == InterfaceMap.VERSION)) {
      return all; // As in a fill. No wanted rule has such a key.
    }
    Int2IntMap gone = largeTenantsGone();
    strays.removeIf(rule -> gone.containsKey(PortDirectory.owner(rule)));
    return new Delta(new Removals(strays).unreplacedBy(all.adds()), all.shared, all.ownAdds)
        .masking(gone);
  }

  /** How many entries each has listed, though none of them is wanted. */
  private Int2IntMap largeTenantsGone() {
    var gone = new Int2IntLinkedOpenHashMap();
    strays.forEach(rule -> gone.addTo(PortDirectory.owner(rule), 1));
    gone.remove(PortDirectory.NOBODY);
    gone.values().removeIf(rules -> rules < Pages.LEAST_RULES);
    if (!gone.isEmpty()) {
      Stream.concat(Stream.of(own), shared.all.stream())
          .flatMap(wanted -> wanted.sheet.rules.stream())
          .forEach(rule -> gone.remove(PortDirectory.owner(rule)));
    }
    return gone;
  }
}
