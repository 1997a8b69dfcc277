package dev.tern.config.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.config.field.Fields;
import dev.tern.node.Wire;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The rules of one {@code Draft} of a security group, which its patches edit in place. An edit
 * takes time for its own rules only. Rules that the group had twice stay, or go, together.
 */
final class EditedRules extends AbstractList<Fields> {
  private static final class Entry {
    final Fields rule;
    boolean dropped;

    Entry(Fields rule) {
      this.rule = rule;
    }
  }

  /** In order. It holds dropped ones too, until it is read. */
  private final List<Entry> entries = new ArrayList<>();

  /**
   * Tenants can choose keys with one hash. A hash map keeps those in a tree, since text has an
   * order.
   */
  private final Map<String, List<Entry>> bySpelling = new HashMap<>();

  private int size;

  private EditedRules() {}

  /** The same object, if an earlier edit made it. */
  static EditedRules of(List<Fields> rules) {
    if (rules instanceof EditedRules edited) {
      return edited;
    }
    var edited = new EditedRules();
    rules.forEach(edited::append);
    return edited;
  }

  boolean has(Fields rule) {
    return bySpelling.containsKey(spelling(rule));
  }

  void drop(Fields rule) {
    List<Entry> copies = Objects.requireNonNullElse(bySpelling.remove(spelling(rule)), List.of());
    copies.forEach(entry -> entry.dropped = true);
    size -= copies.size();
  }

  void appendIfNew(Fields rule) {
    if (!has(rule)) {
      append(rule);
    }
  }

  private void append(Fields rule) {
    entries.add(new Entry(rule));
    bySpelling.computeIfAbsent(spelling(rule), _ -> new ArrayList<>(1)).add(entries.getLast());
    size++;
  }

  private static String spelling(Fields rule) {
    return new String(Wire.toBytes(SecurityGroupSchema.spelledOut(rule)::encode), ISO_8859_1);
  }

  @Override
  public Fields get(int index) {
    if (entries.size() > size) {
      entries.removeIf(entry -> entry.dropped);
    }
    return entries.get(index).rule;
  }

  @Override
  public int size() {
    return size;
  }
}
