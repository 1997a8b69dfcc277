package dev.tern.input;

import dev.tern.node.http.Response;

/** Ends a call with a problem document. */
final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response response;

  ApiException(int status, String detail) {
    this(Response.problem(status, detail));
  }

  ApiException(Response response) {
    super(null, null, false, false);
    this.response = response;
  }

  Response response() {
    return response;
  }
}
