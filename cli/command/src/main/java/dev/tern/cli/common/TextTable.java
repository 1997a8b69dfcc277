package dev.tern.cli.common;

import dev.tern.node.Suggestions;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Text in aligned columns. Control characters in a cell never reach the terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(String... headings) {
    widths = new int[headings.length];
    row((Object[]) headings);
  }

  public TextTable row(Object... values) {
    List<String> cells =
        Arrays.stream(values).map(v -> Suggestions.printable(String.valueOf(v))).toList();
    for (int i = 0; i < cells.size(); i++) {
      widths[i] = Math.max(widths[i], cells.get(i).length());
    }
    rows.add(cells);
    return this;
  }

  /** Flushes once, at the end. */
  public void print(PrintWriter out) {
    for (List<String> cells : rows) {
      var line = new StringBuilder();
      for (int i = 0; i < cells.size(); i++) {
        line.append(cells.get(i)).repeat(' ', widths[i] - cells.get(i).length() + 2);
      }
      out.print(line.toString().stripTrailing() + System.lineSeparator());
    }
    out.flush();
  }
}
