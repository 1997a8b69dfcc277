package dev.tern.chassis.seat;

import dev.tern.universal.Seat;
import java.util.Set;

/**
 * The seats that a switch's table gives, once the switch has confirmed them.
 *
 * @param group a group at which these are the seats
 * @param firstHand whether this replica has read the switch's version itself. If not, it has its
 *     twin's word, and would not notice that another cluster has adopted the switch
 */
public record Chart(long cluster, long group, Set<Seat> seats, boolean firstHand) {}
