import dev.tern.config.*;
import java.util.*;

/**
 * Compares the product's pages of remembered answers with a plain map of answer objects, for ten
 * minutes of keys at 2,000 changes a second. After a build, from the repository's root:
 *
 * <pre>java -XX:+UseZGC -XX:+UseCompactObjectHeaders -Xmx4g -cp 'target/tern/lib/*' \
 *     experiments/answers-as-objects/AnswerMemory.java pages|objects</pre>
 */
public class AnswerMemory {
  record Remembered(long body, long time, Result result) {}

  public static void main(String[] args) {
    boolean pages = args[0].equals("pages");
    var machine = new ConfigMachine();
    apply(machine, null, """
        {"op":"put","kind":"switch","name":"hv-1","address":"tcp:h:1",
         "datapath_id":"0000000000000001","tunnel_ip":"172.16.0.1"},
        {"op":"put","kind":"tenant","name":"t"},
        {"op":"put","kind":"network","tenant":"t","name":"n"},
        {"op":"put","kind":"security_group","tenant":"t","name":"g"},
        {"op":"put","kind":"subnet","tenant":"t","name":"s","network":"n","cidr":"10.0.0.0/16"}""");
    var objects = new LinkedHashMap<String, Remembered>();
    long before = heap();
    for (int i = 0; i < 1_200_000; i++) {
      String key = new UUID(i, i).toString();
      Result result = apply(machine, pages ? key : null, """
          {"op":"put","kind":"port","tenant":"t","name":"p%d","subnet":"s","switch":"hv-1",
           "security_groups":["g"]}""".formatted(i % 100));
      if (!pages) {
        objects.put(key, new Remembered(i, i, result));
      }
    }
    System.out.println("heap: " + (heap() - before) / 1_000_000 + " MB");
    for (int i = 0; i < 5; i++) {
      long start = System.nanoTime();
      List<Object> captured = List.of(machine.capture(), objects.entrySet().toArray());
      System.out.printf("capture: %.1f ms%n", (System.nanoTime() - start) / 1e6, captured);
    }
  }

  static Result apply(ConfigMachine machine, String key, String ops) {
    var change = new Change(OperationParser.change(("{\"ops\":[" + ops + "]}").getBytes()), key);
    var command = new Command.Submit(Caller.OPERATOR, change).encode();
    return (Result.Accepted) machine.apply(0, List.of(command)).results().getFirst();
  }

  static long heap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
