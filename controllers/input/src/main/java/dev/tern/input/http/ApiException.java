package dev.tern.input.http;

import dev.tern.node.http.Response;

/** Ends a call with a problem document. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response response;

  public ApiException(int status, String detail) {
    this(Response.problem(status, detail));
  }

  public ApiException(Response response) {
    super(null, null, false, false);
    this.response = response;
  }

  public Response response() {
    return response;
  }

  public static ApiException waitedTooLong() {
    return new ApiException(503, "the request waited too long at this member; send it again");
  }
}
