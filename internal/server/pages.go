package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/dashboard"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// registerPages serves what is not an RPC.
func (s *Server) registerPages() {
	s.gateway.Handle("GET /healthz", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }))
	s.gateway.Handle("GET /readyz", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if err := s.checkReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}))
	s.gateway.Handle("GET /{$}", http.RedirectHandler(dashboard.Prefix, http.StatusFound))
	s.gateway.Handle("GET "+dashboard.Prefix, dashboard.NewPageHandler())
	s.gateway.Handle("GET "+dashboard.FleetPath, s.requireRoles(roleOperator, dashboard.NewFleetHandler(s.listCellsByShard)))
	outputs := &outputService{dataRelay: s.data}
	s.gateway.Handle("GET /v1/logs", s.newDownloadHandler(umbrav1.OutputService_ReadLogs_FullMethodName, "text/plain; charset=utf-8", outputs.downloadLogs))
	s.gateway.Handle("GET /v1/output", s.newDownloadHandler(umbrav1.OutputService_ReadOutputs_FullMethodName, "application/octet-stream", outputs.downloadOutput))
	s.gateway.Handle("GET /metrics", s.requireRoles(roleMonitor|roleOperator, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{})))
	s.gateway.Handle("GET /debug/pprof/", s.requireRoles(roleOperator, http.HandlerFunc(pprof.Index)))
	s.gateway.Handle("GET /debug/pprof/profile", s.requireRoles(roleOperator, http.HandlerFunc(pprof.Profile)))
	s.gateway.Handle("GET /debug/pprof/trace", s.requireRoles(roleOperator, http.HandlerFunc(pprof.Trace)))
}

func (s *Server) requireRoles(allowed roleSet, page http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		claims, err := s.verifyBearer(request.Context(), request.Header.Get("Authorization"))
		if err == nil {
			err = s.checkValidity(&caller{claims: claims})
		}
		switch {
		case status.Code(err) == codes.Unavailable:
			http.Error(writer, status.Convert(err).Message(), http.StatusServiceUnavailable)
		case err != nil:
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, status.Convert(err).Message(), http.StatusUnauthorized)
		case tokenRoles[claims.Role]&allowed == 0:
			http.Error(writer, fmt.Sprintf("the role %s may not read this page", claims.Role), http.StatusForbidden)
		default:
			page.ServeHTTP(writer, request)
		}
	})
}

// listCellsByShard is ListCells without the merge by name, which the dashboard
// does not need. It leaves the cells' shard unset.
func (s *Server) listCellsByShard(ctx context.Context, request *umbrav1.ListCellsRequest) (response *umbrav1.ListCellsResponse, err error) {
	response = &umbrav1.ListCellsResponse{}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	response.NextPageToken, err = s.shards.ConcatenatePages(ctx, current.ShardCount, &shardpb.Query{Kind: &shardpb.Query_Cells{}, IncludeJobs: request.IncludeJobs}, request, func(shard uint32, page *shardpb.QueryResult) int {
		for _, summary := range listOwnedCells(current, shard, page) {
			response.Cells = append(response.Cells, convert.SummarizeCell(summary, 0, page, false))
		}
		return len(page.Cells)
	})
	return response, err
}
