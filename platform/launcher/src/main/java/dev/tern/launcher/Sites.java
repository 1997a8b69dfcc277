package dev.tern.launcher;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where switches are. They are dealt to the sites in turn, by their numbers. */
public record Sites(List<Site> all) {
  /** The address at which some switches listen, and their zone. */
  public record Site(String host, @Nullable String zone) {}

  public static Sites one(String host, @Nullable String zone) {
    return new Sites(List.of(new Site(host, zone)));
  }

  Site of(int number) {
    return all.get(number % all.size());
  }
}
