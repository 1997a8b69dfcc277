package dev.tern.chassis.seat;

import dev.tern.universal.Seat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link Usher} sees on its switch.
 *
 * @param taken the seats that hold their own interface; null while that cannot be seen
 * @param trouble what is wrong with the bridge or its database
 */
public record Sighting(@Nullable Set<Seat> taken, @Nullable String trouble) {}
