package dev.tidemark.newsroom;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.objects.IncompleteJobException;
import dev.tidemark.objects.InvalidPageTokenException;
import dev.tidemark.objects.UniqueViolationException;
import dev.tidemark.protocol.ErrorCode;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.RestControllerAdvice;

/** Maps the database's exceptions to HTTP statuses. */
@RestControllerAdvice
class ErrorResponses {
  @ExceptionHandler({InvalidPageTokenException.class, IllegalArgumentException.class})
  ProblemDetail handleBadInput(RuntimeException failure) {
    return describeFailure(HttpStatus.BAD_REQUEST, failure);
  }

  @ExceptionHandler
  ProblemDetail handleStaleForm(StaleVersionException failure) {
    return describeFailure(HttpStatus.PRECONDITION_FAILED, failure);
  }

  @ExceptionHandler
  ProblemDetail handleDuplicateSlug(UniqueViolationException failure) {
    return describeFailure(HttpStatus.CONFLICT, failure);
  }

  @ExceptionHandler
  ProblemDetail handleRefusal(RefusedException failure) {
    return describeFailure(
        failure.getCode() == ErrorCode.PERMISSION_DENIED
            ? HttpStatus.FORBIDDEN
            : HttpStatus.INTERNAL_SERVER_ERROR,
        failure);
  }

  /** Nothing was saved, so the caller may repeat the request. */
  @ExceptionHandler
  ProblemDetail handleOutage(UnavailableException failure) {
    return describeFailure(HttpStatus.SERVICE_UNAVAILABLE, failure);
  }

  /** A part of the job is saved, and the same request resumes it. */
  @ExceptionHandler
  ProblemDetail handleIncompleteJob(IncompleteJobException failure) {
    return describeFailure(HttpStatus.SERVICE_UNAVAILABLE, failure);
  }

  /** The commit may have been saved. */
  @ExceptionHandler
  ProblemDetail handleUnknownOutcome(CommitOutcomeUnknownException failure) {
    return describeFailure(HttpStatus.GATEWAY_TIMEOUT, failure);
  }

  private static ProblemDetail describeFailure(HttpStatus status, RuntimeException failure) {
    return ProblemDetail.forStatusAndDetail(status, failure.getMessage());
  }
}
