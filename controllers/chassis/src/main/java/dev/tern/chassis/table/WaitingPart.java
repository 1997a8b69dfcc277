package dev.tern.chassis.table;

import dev.tern.stream.Position;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One tenant's part of one group that is not applied yet: its records come in the bulk lane, or it
 * stands behind such a part of the same tenant.
 */
final class WaitingPart {
  final int tenant;
  final Position at;

  /** Every switch that it may write. */
  final Set<DesiredTable> tables = new LinkedHashSet<>();

  List<byte[]> records = new ArrayList<>();

  /** Whether its records have yet to come. */
  boolean announced;

  boolean holdsSpan;
  int applied;
  boolean done;

  WaitingPart(int tenant, Position at) {
    this.tenant = tenant;
    this.at = at;
  }
}
