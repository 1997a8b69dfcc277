import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.File;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import okhttp3.Response;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.JSON;
import org.openapitools.client.api.OperatorsApi;
import org.openapitools.client.api.TenantsApi;
import org.openapitools.client.model.Problem;

/** Makes the calls with the client of OpenAPI Generator, whose objects must hold each whole answer. */
public class Use {
  private static String sent = "";
  private static JsonElement last = new JsonObject();

  public static void main(String[] args) throws Exception {
    var client = new ApiClient().setBasePath(System.getenv("API"));
    client.setBearerToken(System.getenv("TOKEN"));
    client.setHttpClient(
        client.getHttpClient().newBuilder()
            .addInterceptor(
                chain -> {
                  Response response = chain.proceed(chain.request());
                  sent = response.peekBody(Long.MAX_VALUE).string();
                  return response;
                })
            .build());
    var calls = JsonParser.parseString(Files.readString(Path.of("calls.json"))).getAsJsonArray();
    for (JsonElement call : calls) {
      try {
        check(make(List.of(new TenantsApi(client), new OperatorsApi(client)), call.getAsJsonObject()));
        call.getAsJsonObject().getAsJsonObject("has").asMap().forEach((name, value) -> require(
            value.equals(last.getAsJsonObject().asMap().getOrDefault(name, JsonNull.INSTANCE)), name + " differs"));
      } catch (Exception e) {
        throw new AssertionError(call + " got " + sent, e);
      }
    }
    System.out.println("Java: " + calls.size() + " calls");
    System.exit(0);
  }

  private static Object make(List<Object> apis, JsonObject call) throws Exception {
    int status = call.get("status").getAsInt();
    for (Object api : apis) {
      for (Method method : api.getClass().getMethods()) {
        if (method.getName().equals(call.get("id").getAsString())) {
          try {
            Object answer = method.invoke(api, arguments(method, call));
            require(status == 200, "it was to fail");
            return answer;
          } catch (InvocationTargetException e) {
            if (e.getCause() instanceof ApiException refused && refused.getCode() == status && status != 200) {
              return Problem.fromJson(refused.getResponseBody());
            }
            throw e;
          }
        }
      }
    }
    throw new IllegalStateException("the client lacks it");
  }

  private static Object[] arguments(Method method, JsonObject call) {
    Map<String, JsonElement> given = new HashMap<>();
    for (String place : List.of("path", "query")) {
      call.getAsJsonObject(place).asMap().forEach((name, value) -> given.put(name.replace("_", ""),
          value.getAsString().startsWith("$") ? last.getAsJsonObject().get(value.getAsString().substring(1)) : value));
    }
    Parameter[] parameters = method.getParameters();
    Object[] values = new Object[parameters.length];
    for (int i = 0; i < values.length; i++) {
      Class<?> type = parameters[i].getType();
      boolean body = type.getPackageName().endsWith(".model") && !type.isEnum();
      values[i] = JSON.getGson().fromJson(body ? call.get("body") : given.remove(parameters[i].getName().replace("_", "").toLowerCase()), type);
    }
    require(given.isEmpty(), "the client takes no " + given);
    return values;
  }

  private static void check(Object answer) {
    if (answer instanceof File backup) {
      require(backup.length() > 0 && backup.delete(), "the backup is empty");
    } else {
      last = JsonParser.parseString(sent);
      compare(last, JsonParser.parseString(JSON.getGson().toJson(answer)));
    }
  }

  /** The client adds empty lists, prints no null, and spells times its own way. */
  private static void compare(JsonElement told, JsonElement read) {
    if (told.isJsonNull()) {
      return;
    }
    require(read != null, "the client lost " + told);
    if (told.isJsonObject()) {
      told.getAsJsonObject().asMap().forEach((name, value) -> compare(value, read.getAsJsonObject().get(name)));
    } else if (told.isJsonArray()) {
      for (int i = 0; i < told.getAsJsonArray().size(); i++) {
        compare(told.getAsJsonArray().get(i), read.getAsJsonArray().get(i));
      }
    } else {
      require(plain(told).equals(plain(read)), told + " was read as " + read);
    }
  }

  private static String plain(JsonElement value) {
    return value.getAsString().replaceFirst("0*Z$", "Z");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException(otherwise);
    }
  }
}
